import json,sys
def f(k,v):
    if 'gb_per_second' in v and k in('checkpoint','restore','write','read'): return f"{k} {v['gb_per_second']:.2f}GB/s {v['cpu_seconds_per_gb']:.1f}s/GB"
    return f"{k} {v['operations_per_second']:.0f}/s {1000*v['cpu_seconds']/v['operation_count']:.2f}ms"
o=[]
for l in sys.stdin:
    j=json.loads(l)
    o+=[f(j['workload'],j)] if 'cpu_seconds' in j else [f(k,v) for k,v in j.items() if isinstance(v,dict)]
print('; '.join(o))
