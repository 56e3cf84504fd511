namespace: shinglefs
resources: [driver.yaml, controller.yaml, node.yaml]
images:
  - name: shinglefs-csi
    newName: registry.example/shinglefs-csi
    newTag: 0.1.0
