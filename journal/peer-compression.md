# Compression between sites

## Problem

The WAN costs a large cluster as much as all CPUs. Each written byte crosses it twice, to the two other replicas, with its metadata.

## Options

| option | result |
| --- | --- |
| each value by itself | Not built: real JSON records shrink 1.35 to 1.5 times that way ([large stores](large-stores.md)) |
| a trained dictionary for each keyspace | Not built: it must be distributed and versioned, and a stream learns most of it |
| the whole connection, in a Netty handler | Not built: it cannot skip range files, small messages or random values, and cannot start when the feature level rises |
| **one zstd stream a connection, flushed after each message of 400 bytes to 512 KiB** | Chosen. Level 1, with a window of 128 KiB |

## Measured

Three nodes, 6,000 ops/s of which half write 900 bytes of generated JSON, one run of 15 s each, on a host with a load average of 170 to 190:

| | bytes between nodes for each byte written | event loop's µs per operation |
| --- | --- | --- |
| without | 2.27 | 43 |
| with | 0.66 | 52 |

That is about 9 µs for each copy of a value, at both ends together; the times are noisy. The generated values compress 2.9 times in blocks of 16 KiB, as
real product records do. Real records were not sent.

Random values would pay that time for nothing. A connection therefore sends 4 MiB unchanged after 32 KiB that kept over two thirds of their size, so under 1% of
such bytes reach zstd. The main job's values are random, and its cost was not measured.

## What it broke

Two tests filled a slow link with values of zeros, which no longer fill anything. They now use random bytes.

## Not covered

The sizes of compressed messages depend on the values before them. Someone who can write values and observe the encrypted link may learn about other
writes, as in the CRIME attack on TLS.
