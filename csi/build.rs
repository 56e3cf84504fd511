fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=csi.proto");
    let descriptors = protox::compile(["csi.proto"], ["."])?;
    Ok(tonic_prost_build::configure()
        .build_client(false)
        .compile_fds(descriptors)?)
}
