# Apply once in each Kubernetes cluster. See docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: causalkv
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers by their names.
  publishNotReadyAddresses: true
  selector: {app: causalkv}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: causalkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: causalkv}
