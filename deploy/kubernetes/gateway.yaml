apiVersion: v1
kind: Service
metadata:
  name: quoreg-gateway
spec:
  selector: {app: quoreg-gateway}
  ports:
    - {name: resp, port: 7379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quoreg-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: quoreg-gateway}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: quoreg-gateway
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: quoreg-gateway}
  template:
    metadata:
      labels: {app: quoreg-gateway}
    spec:
      enableServiceLinks: false # Service links would define QUOREG_ variables.
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: quoreg-gateway}
      containers:
        - name: gateway
          image: quoreg
          args:
            - gateway
            - --listen=:7379
            - --http=:8379
            - --advertise=quoreg-gateway.$(POD_NAMESPACE).svc:7379 # For cluster-mode clients. The certificate needs it.
            - --seeds=quoreg:7400 # The name resolves to every node of the first group.
            - --password-file=/tls/password
          ports:
            - {name: resp, containerPort: 7379}
            - {name: http, containerPort: 8379}
          lifecycle:
            preStop: # New connections arrive until every machine has seen the removal of the endpoint.
              sleep: {seconds: 10}
          livenessProbe:
            httpGet: {path: /livez, port: http}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 1Gi}
          env:
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: QUOREG_TLS_CERT, value: /tls/gateway.crt}
            - {name: QUOREG_TLS_KEY, value: /tls/gateway.key}
            - {name: QUOREG_TLS_CA, value: /tls/ca.crt}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: quoreg-gateway, defaultMode: 0440}}
