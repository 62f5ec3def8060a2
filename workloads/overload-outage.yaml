# During the outage of both large groups, the load is 0.7 and then 1.2 times the survivors' capacity, which shows their
# peak. It then goes to three times the capacity twice, and falls to 0.7 times and to the base rate. Set --rate to a
# sixth of the capacity.
name: overload-outage
seed: 11
duration_s: 105
users: 500000
rate_ops_s: 100000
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
phases:
  - {at_s: 20, rate_multiplier: 4.2}
  - {at_s: 30, rate_multiplier: 7.2}
  - {at_s: 40, rate_multiplier: 18}
  - {at_s: 55, rate_multiplier: 4.2}
  - {at_s: 65, rate_multiplier: 18}
  - {at_s: 80, rate_multiplier: 1}
faults:
  - {at_s: 10, for_s: 80, action: power_loss, target: "group:power-na"}
  - {at_s: 10, for_s: 80, action: power_loss, target: "group:fiber-eu"}
