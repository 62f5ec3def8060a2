# Five independent sites, so that the audit fits on 4 cores.
name: five-sites
sites:
  na1: {region: north-america}
  na3: {region: north-america}
  eu1: {region: europe}
  eu3: {region: europe}
  ap1: {region: asia}
keyspaces:
  listings: {replicas: 3}
  carts: {replicas: 3}
  messages: {replicas: 4}
  orders: {replicas: 4}
default_keyspace: {replicas: 3}
round_trip_ms:
  na1: {na3: 30, eu1: 78, eu3: 92, ap1: 160}
  na3: {eu1: 88, eu3: 102, ap1: 150}
  eu1: {eu3: 32, ap1: 222}
  eu3: {ap1: 224}
