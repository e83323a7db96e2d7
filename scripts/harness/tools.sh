# shellcheck shell=bash
# Provides the programs that a script needs, on Debian and Ubuntu. Source it in the repository's root.
# A TOOL argument is PROGRAM:PACKAGE. A program that is already on PATH is used as it is.

tools_directory=$PWD/target/tools
# rustup's directory is on PATH only in a shell that was started after its installation.
PATH=$PATH:${CARGO_HOME:-~/.cargo}/bin:$tools_directory/bin

exit_with_error() {
    echo "error: $*" >&2
    exit 1
}

# Usage: list_missing_packages TOOL...
list_missing_packages() {
    local tool
    for tool in "$@"; do
        command -v "${tool%:*}" >/dev/null || echo "${tool#*:}"
    done | sort -u
}

run_as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs the missing tools on the system, as root or through sudo. Usage: install_tools TOOL...
install_tools() {
    local packages
    mapfile -t packages < <(list_missing_packages "$@")
    ((${#packages[@]} > 0)) || return 0
    echo "Installing with apt-get: ${packages[*]}"
    run_as_root apt-get update -qq || echo "warning: continuing with the existing package lists"
    run_as_root env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --no-install-recommends --no-upgrade --no-remove "${packages[@]}"
} >&2

install_toolchain() {
    install_tools cc:gcc cc:libc6-dev ||
        exit_with_error "cannot install a C compiler; as root, install gcc and libc6-dev"
    # Debian's `cargo` package is older than rust-version in Cargo.toml. Security updates keep
    # `cargo-web` current.
    install_tools cargo:cargo-web cargo:ca-certificates ||
        exit_with_error "cannot install cargo-web; install Rust from https://rustup.rs"
    local minimum_version version
    minimum_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    version=$(cargo --version | cut -d ' ' -f 2)
    printf '%s\n' "$minimum_version" "$version" | sort --version-sort --check=quiet ||
        exit_with_error "Rust $version is older than $minimum_version; see https://rustup.rs"
}

# Unpacks the missing tools into tools_directory. Unlike an installation, this needs no root, and
# starts no service for a package such as etcd-server. Usage: unpack_tools TOOL...
unpack_tools() {
    local packages archive tool
    mapfile -t packages < <(list_missing_packages "$@")
    ((${#packages[@]} > 0)) || return 0
    echo "Unpacking into $tools_directory: ${packages[*]}"
    download_packages "$tools_directory/apt" "${packages[@]}" ||
        exit_with_error "cannot download ${packages[*]}; put these programs on PATH: ${*%:*}"
    for archive in "$tools_directory"/apt/archives/*.deb; do
        [[ -f $archive ]] || exit_with_error "installed, but not on PATH: ${packages[*]}"
        dpkg-deb --extract "$archive" "$tools_directory/root"
    done
    rm -r "$tools_directory/apt"
    mkdir -p "$tools_directory/bin"
    for tool in "${@%:*}"; do
        command -v "$tool" >/dev/null || cp scripts/harness/run-unpacked "$tools_directory/bin/$tool"
    done
} >&2

# Downloads packages and their missing dependencies into DIRECTORY/archives, with private package
# lists. Usage: download_packages DIRECTORY PACKAGE...
download_packages() {
    local directory=$1
    shift
    mkdir -p "$directory"/{lists,archives}/partial
    # These hooks write to system directories.
    printf '#clear APT::Update::%s;\n' Pre-Invoke Post-Invoke Post-Invoke-Success >"$directory/config"
    local options=(
        -qq -c "$directory/config" -o Debug::NoLocking=true
        -o "Dir::State::Lists=$directory/lists" -o "Dir::Cache=$directory"
    )
    apt-get "${options[@]}" update || echo "warning: continuing with incomplete package lists"
    apt-get "${options[@]}" install --download-only --no-install-recommends "$@"
}

# Unpacks QEMU and a guest's programs, and links its kernel at tools_directory/vmlinuz.
unpack_guest_tools() {
    unpack_tools qemu-system-x86_64:qemu-system-x86 busybox:busybox-static fio:fio
    [[ ! -f $tools_directory/vmlinuz ]] || return 0
    download_packages "$tools_directory/apt" linux-image-cloud-amd64 ||
        exit_with_error "cannot download linux-image-cloud-amd64"
    dpkg-deb --extract "$tools_directory"/apt/archives/linux-image-[0-9]*.deb "$tools_directory/kernel"
    rm -r "$tools_directory/apt"
    ln -sf "$tools_directory"/kernel/boot/vmlinuz-* "$tools_directory/vmlinuz"
} >&2

# Debian has no package of MinIO, the S3 server of the backup tests, and conda-forge has one.
unpack_minio() {
    command -v minio >/dev/null && return
    if micromamba create --yes --quiet --prefix "$tools_directory/minio" --channel conda-forge minio-server; then
        mkdir -p "$tools_directory/bin"
        ln -sf ../minio/bin/minio "$tools_directory/bin/minio"
    else
        echo "warning: two backup tests will fail; put minio on PATH, or micromamba to install it"
    fi
} >&2
