# Listings that are read a thousand times for each write, mostly from sites that do not hold them, through an outage.
name: popular-listings
seed: 17
duration_s: 45
users: 100000
rate_ops_s: 48000
roaming_fraction: 0.001
keyspaces:
  - name: listings
    keys: 50000
    weight: 0.9
    read_fraction: 0.999
    delete_fraction: 0.02
    value_bytes: {median: 1200, p99: 8000}
    distribution: {type: hotspot, hot_keys: 100, hot_fraction: 0.9}
  - name: messages
    keys: 50000
    weight: 0.1
    read_fraction: 0.75
    value_bytes: {median: 200, p99: 2000}
    distribution: {type: latest, theta: 0.9}
    locality: 0.8
chains:
  - {first: messages, second: listings, weight: 0.0001}
faults:
  - {at_s: 15, for_s: 15, action: power_loss, target: "group:power-na"}
  - {at_s: 15, for_s: 15, action: power_loss, target: "group:fiber-eu"}
