# Three of the reference deployment's sites, each of which holds every key. On a small machine, each of two nodes at
# a site can then have a core of its own.
name: three-regions
sites:
  na1: {region: north-america}
  eu3: {region: europe}
  ap1: {region: asia}
default_keyspace: {replicas: 3}
round_trip_ms:
  na1: {eu3: 92, ap1: 160}
  eu3: {ap1: 224}
