# Half of the reference topology, so that two nodes per site fit on 8 cores.
name: six-sites
sites:
  na1: {region: north-america}
  na2: {region: north-america}
  eu1: {region: europe}
  eu3: {region: europe}
  ap1: {region: asia}
  sa1: {region: south-america}
failure_groups:
  power-na: [na1, na2]
keyspaces:
  listings: {replicas: 3}
  carts: {replicas: 3}
  messages: {replicas: 4}
  orders: {replicas: 4}
default_keyspace: {replicas: 3}
round_trip_ms:
  na1: {na2: 30, eu1: 78, eu3: 92, ap1: 160, sa1: 118}
  na2: {eu1: 88, eu3: 102, ap1: 150, sa1: 126}
  eu1: {eu3: 32, ap1: 222, sa1: 182}
  eu3: {ap1: 224, sa1: 198}
  ap1: {sa1: 250}
