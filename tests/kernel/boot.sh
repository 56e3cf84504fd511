# shellcheck shell=bash
# Builds an initial RAM disk and boots a Debian kernel on it under qemu. Source this file from the
# repository's root, and call its functions in the order of their definitions.

output_directory=${CARGO_TARGET_DIR:-$PWD/target}/kernel-test

# Usage: extract_package PACKAGE DIRECTORY. Does nothing if DIRECTORY exists.
extract_package() {
    [[ -d $2 ]] && return
    mkdir -p "$output_directory"
    (cd "$output_directory" && apt-get download "$1")
    dpkg-deb --extract "$output_directory/$1"_*.deb "$2.partial"
    rm "$output_directory/$1"_*.deb
    mv "$2.partial" "$2"
}

# Usage: prepare_kernel META_PACKAGE
prepare_kernel() {
    kernel_directory=$output_directory/$1
    extract_package "$(apt-cache depends "$1" | awk '/Depends: linux-image/ { print $2 }')" "$kernel_directory"
    local images=("$kernel_directory"/boot/vmlinuz-*)
    kernel_image=${images[0]}
    kernel_version=${kernel_image##*/vmlinuz-}
    [[ -e $kernel_directory/lib ]] || ln -s usr/lib "$kernel_directory/lib"
    [[ -e $kernel_directory/lib/modules/$kernel_version/modules.dep ]] ||
        depmod --basedir "$kernel_directory" "$kernel_version"
}

# Usage: create_root NAME INIT_SCRIPT. Sets root_directory, which holds busybox and /init.
create_root() {
    machine_directory=$output_directory/$1
    root_directory=$machine_directory/root
    rm -rf "$machine_directory"
    mkdir -p "$root_directory"/{bin,sbin,usr/bin,modules}
    cp "$2" "$root_directory/init"
    cp "$(command -v busybox)" "$root_directory/bin/busybox"
}

# Usage: add_program PATH [NAME]. Installs it in /usr/bin, with its libraries and without debug symbols.
add_program() {
    local destination=$root_directory/usr/bin/${2:-${1##*/}}
    strip --strip-debug -o "$destination" "$1"
    chmod --reference="$1" "$destination"
    ldd "$1" | grep -oP '\s\K/\S*' | xargs cp --parents --dereference -t "$root_directory"
}

# Usage: add_modules MODULE... Lists their files, dependencies first, in /modules/load_order.
add_modules() {
    local path module
    modprobe --dirname "$kernel_directory" --set-version "$kernel_version" --show-depends --all "$@" |
        awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
        while read -r path; do
            module=$(basename "$path" .xz)
            xz --decompress --force --stdout "$path" > "$root_directory/modules/$module"
            echo "$module"
        done > "$root_directory/modules/load_order"
}

# Usage: boot_machine TIMEOUT_SECONDS MEMORY_MIB [QEMU_ARGUMENT...]. Fails unless /init prints "kernel tests passed".
# QEMU_ACCELERATOR=kvm is faster, where the host supports it.
# The emulation of cmpxchg16b in qemu 7.2 can corrupt the flags, and so crash the kernel.
boot_machine() {
    (cd "$root_directory" && find . | cpio --create --format=newc --owner=0:0 --quiet) > "$machine_directory/initrd"
    timeout "$1" qemu-system-x86_64 -accel "${QEMU_ACCELERATOR:-tcg}" -cpu max,cx16=off -smp 4 -m "$2" "${@:3}" \
        -nodefaults -display none -no-reboot -serial stdio -kernel "$kernel_image" \
        -initrd "$machine_directory/initrd" -append 'console=ttyS0 quiet panic=-1 tsc=reliable mitigations=off' < /dev/null |
        tee "$machine_directory/console.log"
    grep -q '^kernel tests passed' "$machine_directory/console.log"
}
