# The settings that all nodes share. CassandraCluster appends the addresses, the token and the memory sizes.
cluster_name: comparison
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
num_tokens: 1
auto_bootstrap: false
endpoint_snitch: SimpleSnitch
dynamic_snitch: false
internode_compression: none

# A write is acknowledged only after fsync.
commitlog_sync: batch
commitlog_disk_access_mode: auto

# The storage formats that Cassandra 5 recommends for new clusters.
storage_compatibility_mode: NONE
memtable_allocation_type: offheap_objects
memtable:
  configurations:
    default:
      class_name: TrieMemtable
sstable:
  selected_format: bti
key_cache_size: 0MiB
counter_cache_size: 0MiB
trickle_fsync: true
auto_snapshot: false

# The fastest variant of lightweight transactions.
paxos_variant: v2
paxos_state_purging: repaired

# Sized for two cores.
concurrent_writes: 64
concurrent_compactors: 1

# The preload writes batches that span partitions.
batch_size_warn_threshold: 4096KiB
batch_size_fail_threshold: 8192KiB
unlogged_batch_across_partitions_warn_threshold: 1000
write_request_timeout: 10s
