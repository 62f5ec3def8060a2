# Seven of the reference deployment's sites, of which three survive both failure groups. On a small machine, each
# survivor can then have a core of its own.
name: seven-sites
sites:
  na1: {region: north-america}
  na2: {region: north-america}
  na4: {region: north-america}
  eu1: {region: europe}
  eu2: {region: europe}
  eu3: {region: europe}
  ap1: {region: asia}
failure_groups:
  power-na: [na1, na2]
  fiber-eu: [eu1, eu2]
keyspaces:
  listings: {replicas: 3}
  carts: {replicas: 3}
  messages: {replicas: 4}
  orders: {replicas: 4}
default_keyspace: {replicas: 3}
round_trip_ms:
  na1: {na2: 30, na4: 62, eu1: 78, eu2: 84, eu3: 92, ap1: 160}
  na2: {na4: 52, eu1: 88, eu2: 94, eu3: 102, ap1: 150}
  na4: {eu1: 132, eu2: 138, eu3: 146, ap1: 104}
  eu1: {eu2: 30, eu3: 32, ap1: 222}
  eu2: {eu3: 30, ap1: 218}
  eu3: {ap1: 224}
