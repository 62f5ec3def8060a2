# Buyers at all 12 sites compete for one stock counter, beside light marketplace traffic. The counter's leader is killed,
# and later both large failure groups lose power. The stock sells out before the end.
name: checkout
seed: 5
duration_s: 90
users: 12000
rate_ops_s: 2000
keyspaces:
  - name: listings
    keys: 20000
    read_fraction: 0.9
    value_bytes: {median: 1200, p99: 8000}
    distribution: {type: zipf, theta: 0.99}
    locality: 0.7
checkout: {home: eu3, stock: 250000, buyers: 20000, rate_ops_s: 5000}
faults:
  - {at_s: 15, for_s: 10, action: kill, target: "site:eu3"}
  - {at_s: 45, for_s: 15, action: power_loss, target: "group:power-na"}
  - {at_s: 45, for_s: 15, action: power_loss, target: "group:fiber-eu"}
