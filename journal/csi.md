# The CSI driver binds the host's mount

## Problem

Pods must keep their volumes when the driver restarts. A FUSE server inside the driver's container dies with it.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| A mount for each volume, in the driver's container | Every upgrade of the driver disconnects all pods. Each mount has its own buffers, sessions and credentials |
| A pod for each mount | It survives the driver, but the driver must then manage pods, and the buffers still multiply |
| Bind mounts of the host's mount | Chosen. The driver has no state, and the node service no credentials. The host needs the package |
| A member of the main workspace | Tried first. tonic enables features of `hyper`, `tower` and `slab`, so `cargo test --workspace` would build another `shinglefs` than the package has |
| Link the administrative client | It adds the whole workspace to the driver's build. The driver runs `shinglefs quota` and `tree remove` instead |

`csi.proto` has only the fields that the driver uses, so a wrong field number would pass the project's own test. csi-sanity, which is built from the specification, covers that.

The review of the first draft found that a volume whose host mount had been replaced could never be published again at the same path.

csi-sanity at commit 8212101b passed 35 of its 108 specifications and failed none. It skipped 72, for capabilities that the driver does not announce, and one is pending.

## What is tested

`csi/test` calls the driver through its socket, with real mounts, while it and two nodes are killed. With `CSI_SANITY=FILE`, it also runs that build of csi-sanity.
An API server of Kubernetes 1.34 has accepted the manifests. No test has built the image, or run a kubelet, a container or the sidecars with their permissions.
