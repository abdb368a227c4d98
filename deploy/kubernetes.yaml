# Three nodes: pod cireda-1 is node n1. docs/deployment.md creates the Secret.
apiVersion: v1
kind: Service
metadata: {name: cireda-nodes}
spec:
  clusterIP: None
  # Nodes become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {app: cireda}
---
apiVersion: v1
kind: Service
metadata: {name: cireda}
spec:
  selector: {app: cireda}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cireda}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: cireda}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cireda}
spec:
  serviceName: cireda-nodes
  replicas: 3
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # An upgrade needs a full stop, so a new image must not replace pods by itself.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: cireda}}
  template:
    metadata: {labels: {app: cireda}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: topology.kubernetes.io/zone, labelSelector: {matchLabels: {app: cireda}}}
      containers:
        - name: node
          image: cireda
          command:
            - bash
            - -ec
            - |
              for file in /etc/cireda/n"$POD_INDEX".*; do
                ln -sf "$file" "/var/lib/cireda/${file#*.}"
              done
              exec /opt/cireda/bin/cireda node --config /var/lib/cireda/node.json
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports: [{name: https, containerPort: 8443}]
          # The disruption budget counts ready pods, so a voter is not ready before it has recovered its log.
          # That can take as long as an outage, and a restart would not shorten it.
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: "/ready?role=voter"}
            periodSeconds: 1
            failureThreshold: 1000000
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health}
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /ready}
            periodSeconds: 1
            failureThreshold: 2
          resources:
            requests: {cpu: 4, memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cireda}
            # With a subPath, a renewed certificate would not reach the pod.
            - {name: config, mountPath: /etc/cireda, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: temporary, emptyDir: {}}
        - name: config
          secret:
            secretName: cireda
            defaultMode: 0o440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
