import mmap,multiprocessing as mp,os,random,sys,time
mounts=sys.argv[1:]; N,L=8192,1024
def row(i): return i.to_bytes(4,'little')*(L//4)
def rank(path,rows,is_mapped,b):
    fd=os.open(path,os.O_RDWR if is_mapped else os.O_WRONLY); m=mmap.mmap(fd,0) if is_mapped else None; b.wait()
    for i in rows:
        if m: m[i*L:i*L+L]=row(i)
        else: os.pwrite(fd,row(i),i*L)
    os.fsync(fd); b.wait()
out=[]
for mode in 'ascending','shuffled','random','mapped':
    ts=[]
    for r in range(3):
        name=f'rows-{mode}{r}-{os.getpid()}'
        with open(f'{mounts[0]}/{name}','wb') as f: f.truncate(N*L)
        rows=list(range(N))
        if mode=='random': random.shuffle(rows)
        parts=[rows[k::4] for k in range(4)]
        if mode=='shuffled': [random.shuffle(p) for p in parts]
        b=mp.Barrier(5); ps=[mp.Process(target=rank,args=(f'{mounts[k]}/{name}',parts[k],mode=='mapped',b)) for k in range(4)]
        [p.start() for p in ps]; b.wait(); t=time.time(); b.wait(); ts.append(time.time()-t); [p.join() for p in ps]
        assert open(f'{mounts[1]}/{name}','rb').read()==b''.join(map(row,range(N)))
    out.append(f'{mode} '+'/'.join(f'{t:.2f}' for t in ts))
print(*out)
