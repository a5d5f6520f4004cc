# Group 0's five replicas. For another group, change every "g0", as the script `found` does.
apiVersion: v1
kind: Service
metadata: {name: tessera-g0}
spec:
  clusterIP: None
  # A replica gets ready only by talking to its peers.
  publishNotReadyAddresses: true
  selector: {app: tessera, tessera/group: g0}
  ports:
    - {name: http, port: 7002}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tessera-g0}
spec:
  # With two away, a third that lost its proof would have too few witnesses.
  maxUnavailable: 1
  selector:
    matchLabels: {app: tessera, tessera/group: g0}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tessera-g0}
spec:
  serviceName: tessera-g0
  replicas: 5
  # A new group begins only once all five have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tessera, tessera/group: g0}
  template:
    metadata:
      labels: {app: tessera, tessera/group: g0}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7002"}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsUser: 700
        runAsGroup: 700
        fsGroup: 700
        fsGroupChangePolicy: OnRootMismatch
      # Two, two and one. With fewer than three zones, pods wait rather than share one.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tessera, tessera/group: g0}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tessera, tessera/group: g0}
      initContainers:
        # The node makes a hostPath for root.
        - name: proofs
          image: tessera
          command: [chown, "700:700", /dev/shm/tessera-700]
          securityContext:
            runAsUser: 0
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: proofs, mountPath: /dev/shm/tessera-700}
      containers:
        - name: replica
          image: tessera
          command:
            - sh
            - -ec
            - |
              group=g0 replica=${POD##*-}
              founder=/founders/$group-r$replica
              if [ -e $founder ] && [ ! -e /data/identity ]; then cp $founder /data/identity; fi
              if [ -e /sys/class/misc/vmclock0 ] && [ ! -e /dev/vmclock0 ] && [ -z "$WITHOUT_VMCLOCK" ]; then
                echo "Pass in the node's /dev/vmclock0, or set WITHOUT_VMCLOCK. See docs/containers.md." >&2
                exit 1
              fi
              exec tessera serve --group ${group#g} --replica $replica --listen 0.0.0.0 --http 0.0.0.0
          env:
            - {name: TESSERA_KEYS, value: /keys}
            # Say "yes" only if no node is ever restored with its memory.
            - {name: WITHOUT_VMCLOCK, value: ""}
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: data, containerPort: 7000, protocol: UDP}
            - {name: control, containerPort: 7001, protocol: UDP}
            - {name: http, containerPort: 7002}
          # It is live while it reads its disk, so it needs no startup probe.
          livenessProbe:
            httpGet: {path: /livez, port: 7002}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: 7002}
            periodSeconds: 2
          # A limit on processor time would pause it in a rush. If the nodes have /dev/vmclock0,
          # add to the limits the resource by which your device plugin passes it in.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: proofs, mountPath: /dev/shm/tessera-700}
            - {name: cluster, mountPath: /etc/tessera}
            - {name: keys, mountPath: /keys}
            - {name: founders, mountPath: /founders}
      volumes:
        # In the node's memory, so that the replica's proof outlives its pod.
        - name: proofs
          hostPath: {path: /dev/shm/tessera-700, type: DirectoryOrCreate}
        - name: cluster
          configMap: {name: tessera}
        - name: keys
          secret: {secretName: tessera, defaultMode: 0440}
        # It exists only until the group has begun. After that an empty volume rejoins.
        - name: founders
          configMap: {name: tessera-g0-founders, optional: true}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
