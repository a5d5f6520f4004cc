# Gateways that speak plain HTTP. Put a proxy with TLS in front, or pass --tls-cert and --tls-key.
apiVersion: v1
kind: Service
metadata: {name: tessera-gateway}
spec:
  selector: {app: tessera-gateway}
  ports:
    - {name: http, port: 8080}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tessera-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tessera-gateway}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tessera-gateway}
spec:
  replicas: 3
  selector:
    matchLabels: {app: tessera-gateway}
  template:
    metadata:
      labels: {app: tessera-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsUser: 700, runAsGroup: 700, fsGroup: 700}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tessera-gateway}
      containers:
        - name: gateway
          image: tessera
          command: [tessera, gateway, --address, 0.0.0.0, --allow-plain-http]
          env:
            - {name: TESSERA_KEYS, value: /keys}
          ports:
            - {name: http, containerPort: 8080}
          livenessProbe:
            httpGet: {path: /healthz, port: 8080}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /healthz, port: 8080}
            periodSeconds: 2
          # The Service goes on sending it callers for a moment.
          lifecycle:
            preStop:
              exec:
                command: [sleep, "5"]
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/tessera}
            - {name: keys, mountPath: /keys}
      volumes:
        - name: cluster
          configMap: {name: tessera}
        - name: keys
          secret:
            secretName: tessera
            defaultMode: 0440
            items:
              - {key: sale.key, path: sale.key}
              - {key: sale.token, path: sale.token}
              - {key: operator.key, path: operator.key}
              - {key: operator.token, path: operator.token}
