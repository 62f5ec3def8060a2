# One node is dead and one is slow from the start. Both large failure groups reboot, and return a minute apart. It needs
# three nodes a site; bin/bench-routine-failures runs it with automatic replacement and with Redis clients.
name: routine-failures
seed: 36
duration_s: 170
users: 5000
rate_ops_s: 3000
roaming_fraction: 0.001
keyspaces:
  - name: listings
    keys: 40000
    weight: 0.50
    read_fraction: 0.96
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000}
    distribution: {type: zipf, theta: 0.99}
    locality: 0.7
  - name: carts
    keys: 20000
    weight: 0.20
    read_fraction: 0.70
    delete_fraction: 0.15
    value_bytes: {median: 250, p99: 2000}
    distribution: {type: zipf, theta: 0.7}
    locality: 0.95
  - name: messages
    keys: 30000
    weight: 0.20
    read_fraction: 0.75
    delete_fraction: 0.01
    value_bytes: {median: 200, p99: 2000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.8
  - name: orders
    keys: 10000
    weight: 0.10
    read_fraction: 0.80
    delete_fraction: 0.0
    value_bytes: {median: 600, p99: 3000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.9
chains:
  - {first: messages, second: listings, weight: 0.002}
faults:
  - {at_s: 0, action: power_loss, target: "node:eu3/1"}
  - {at_s: 0, action: slow_disk, target: "node:ap1/0", latency_ms: 900}
  - {at_s: 25, for_s: 25, action: power_loss, target: "group:power-na"}
  - {at_s: 25, for_s: 85, action: power_loss, target: "group:fiber-eu"}
