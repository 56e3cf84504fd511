# From the repository's root: docker build --file csi/Dockerfile --tag shinglefs-csi .
FROM rust:1.95-trixie AS build
COPY . /source
WORKDIR /source
RUN cargo install --locked --root /output --path crates/shinglefs && cargo install --locked --root /output --path csi

FROM debian:trixie-slim
COPY --from=build /output/bin /usr/bin
ENTRYPOINT ["shinglefs-csi"]
