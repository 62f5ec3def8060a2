# Apply once for each site, with its name in place of SITE. The pod eu1-0 runs the node of eu1-0.yaml.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: SITE
spec:
  # The site's nodes in the cluster map. Change it only together with `causalkv topology`.
  replicas: 1
  serviceName: causalkv
  podManagementPolicy: Parallel
  # Readiness does not show whether the next node can stop. `causalkv rolling-restart` does.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: causalkv, site: SITE}
  template:
    metadata:
      labels: {app: causalkv, site: SITE}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      nodeSelector: {topology.kubernetes.io/zone: SITE}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: causalkv
          command: [/opt/causalkv/bin/causalkv, node, --config, /etc/causalkv/config/$(POD_NAME).yaml]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: native, containerPort: 7400}
            - {name: redis, containerPort: 7401}
            - {name: http, containerPort: 7402}
            - {name: control, containerPort: 7403}
          # The node sizes its heap and caches from the memory limit. A CPU limit would stall its event loop.
          resources:
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # The HTTP port opens after the storage.
          startupProbe:
            httpGet: {path: /health, port: http, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /health, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: http, scheme: HTTPS}
            periodSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/causalkv}
            - {name: config, mountPath: /etc/causalkv/config, readOnly: true}
            - {name: security, mountPath: /etc/causalkv/security, readOnly: true}
      volumes:
        - name: config
          configMap: {name: causalkv-config}
        - name: security
          secret: {secretName: causalkv-security, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# The Redis port of the site's ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: SITE-redis
spec:
  selector: {app: causalkv, site: SITE}
  ports:
    - {name: redis, port: 7401}
