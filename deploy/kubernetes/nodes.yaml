# One group. Each has its own StatefulSet, because the zone spread and the disruption budget must hold per group.
apiVersion: v1
kind: Service
metadata:
  name: quoreg
spec:
  clusterIP: None
  # A node is ready only after init and recovery, and both must resolve the names of nodes that are not ready.
  publishNotReadyAddresses: true
  selector: {app: quoreg-node}
  ports:
    - {name: quoreg, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quoreg
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: quoreg-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quoreg
spec:
  serviceName: quoreg
  replicas: 5
  # With OrderedReady, the first node would wait forever for a recovery quorum.
  podManagementPolicy: Parallel
  # A RollingUpdate ignores the disruption budget, and deletes a pod while others are unready. Run roll-nodes instead.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app: quoreg-node}
  template:
    metadata:
      labels: {app: quoreg-node}
    spec:
      enableServiceLinks: false # Service links would define QUOREG_ variables.
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: quoreg-node}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: quoreg-node}
      containers:
        - name: node
          image: quoreg
          args:
            - node
            - --listen=:7400
            - --advertise=$(POD_NAME).quoreg.$(POD_NAMESPACE).svc:7400
            - --http=:8400
          ports:
            - {name: quoreg, containerPort: 7400}
            - {name: http, containerPort: 8400}
          startupProbe: # The HTTP port opens after the replay of the data directory.
            httpGet: {path: /livez, port: http}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: http}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            # DNS caches return a restarted pod's old address for 30 s, or 60 s with a cache on each machine. Until then
            # its peers and clients may not reach it, so it must not count in the disruption budget. It serves earlier.
            initialDelaySeconds: 70
            periodSeconds: 2
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: QUOREG_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Empty unless the cluster copies the zone label of a Kubernetes node to its pods.
            - {name: QUOREG_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: QUOREG_TLS_CERT, value: /tls/node.crt}
            - {name: QUOREG_TLS_KEY, value: /tls/node.key}
            - {name: QUOREG_TLS_CA, value: /tls/ca.crt}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: tls, secret: {secretName: quoreg-node, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
