# site3 is so distant that a request without its token would read stale values there.
name: libraries
sites: {site1: {region: near}, site2: {region: near}, site3: {region: far}}
default_keyspace: {replicas: 3}
round_trip_ms:
  site1: {site2: 30, site3: 200}
  site2: {site3: 180}
