# Every site loses power for 5 s, and all nodes restart at once.
name: all-sites-power-loss
seed: 13
duration_s: 45
users: 200000
rate_ops_s: 48000
roaming_fraction: 0.001
keyspaces:
  - name: listings
    keys: 400000
    weight: 0.50
    read_fraction: 0.96
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000}
    distribution: {type: zipf, theta: 0.99}
    locality: 0.7
  - name: carts
    keys: 200000
    weight: 0.20
    read_fraction: 0.70
    delete_fraction: 0.15
    value_bytes: {median: 250, p99: 2000}
    distribution: {type: zipf, theta: 0.7}
    locality: 0.95
  - name: messages
    keys: 300000
    weight: 0.20
    read_fraction: 0.75
    delete_fraction: 0.01
    value_bytes: {median: 200, p99: 2000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.8
  - name: orders
    keys: 100000
    weight: 0.10
    read_fraction: 0.80
    delete_fraction: 0.0
    value_bytes: {median: 600, p99: 3000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.9
chains:
  - {first: messages, second: listings, weight: 0.002}
faults:
  - {at_s: 10, for_s: 5, action: power_loss, target: "group:power-na"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "group:fiber-eu"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:na4"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:eu3"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:eu4"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:ap1"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:ap2"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:sa1"}
  - {at_s: 10, for_s: 5, action: power_loss, target: "site:sa2"}
