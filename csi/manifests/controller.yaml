apiVersion: v1
kind: ServiceAccount
metadata:
  name: controller
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: shinglefs-controller
rules:
  - apiGroups: [""]
    resources: [persistentvolumes]
    verbs: [get, list, watch, create, patch, delete]
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get, list, watch, update]
  - apiGroups: [""]
    resources: [persistentvolumeclaims/status]
    verbs: [patch]
  - apiGroups: [""]
    resources: [events]
    verbs: [create, update, patch]
  - apiGroups: [storage.k8s.io]
    resources: [storageclasses, volumeattributesclasses]
    verbs: [get, list, watch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: shinglefs-controller
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: shinglefs-controller}
subjects: [{kind: ServiceAccount, name: controller}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: leader-election
rules:
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [get, list, watch, create, update, delete]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: leader-election
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: leader-election}
subjects: [{kind: ServiceAccount, name: controller}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: controller
spec:
  replicas: 2
  selector:
    matchLabels: {app: shinglefs-controller}
  template:
    metadata:
      labels: {app: shinglefs-controller}
    spec:
      serviceAccountName: controller
      nodeSelector: {csi.shinglefs/mounted: "true"}
      containers:
        - name: driver
          image: shinglefs-csi
          args:
            - --socket=/csi/csi.sock
            - --mount-point=/host/mnt/shinglefs
            - --admin-config=/etc/shinglefs/admin.toml
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: host-mounts, mountPath: /host/mnt, mountPropagation: HostToContainer}
            - {name: credentials, mountPath: /etc/shinglefs, readOnly: true}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=120s]
          securityContext: {runAsUser: 0}
          volumeMounts: [{name: socket, mountPath: /csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.13.2
          args:
            - --csi-address=/csi/csi.sock
            - --leader-election
            - --timeout=120s
            - --handle-volume-inuse-error=false
          securityContext: {runAsUser: 0}
          volumeMounts: [{name: socket, mountPath: /csi}]
      volumes:
        - {name: socket, emptyDir: {}}
        # The parent of the mount point, so that the container sees a new mount.
        - {name: host-mounts, hostPath: {path: /mnt, type: Directory}}
        - {name: credentials, secret: {secretName: admin-credentials, defaultMode: 0400}}
