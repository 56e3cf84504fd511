apiVersion: v1
kind: Namespace
metadata:
  name: shinglefs
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.shinglefs
spec:
  attachRequired: false
  # Otherwise the kubelet changes the group of every file whenever a pod starts.
  fsGroupPolicy: None
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: shinglefs
provisioner: csi.shinglefs
allowVolumeExpansion: true
