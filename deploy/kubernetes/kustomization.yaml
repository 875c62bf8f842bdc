apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes.yaml, init.yaml, gateway.yaml]
images:
  - name: quoreg
    newName: quoreg # The repository to which you pushed the image.
    newTag: v0.5.0
