# One admission path

## Problem

The native and the Redis port each had their own limits, and neither knew the heap or the limit of file descriptors. Each
connection was guaranteed 32 KiB beyond the memory limit, so 10,000 connections could hold 320 MiB more. Idle connections could
take the descriptors that the next flush needed.

## Choices

- **The guaranteed share is the limit divided by the number of connections**, from 2 to 32 KiB. Closing the largest connections
  was the alternative. It punishes a client with one large value for the sum of many small ones.
- **A read from a socket is limited to that share while memory is exhausted.** Pausing alone is too late: a connection can pause
  only after a read, and Netty's buffers had grown to 256 KiB.
- **Buffers are charged by capacity.** One byte of an unfinished frame keeps its whole buffer.
- **Descriptors are divided in fixed fractions**, not counted at run time, so the store's share cannot depend on when clients
  connect.
- **Only connections that hold memory are checked for stalls.** The check used to visit all of them four times a second.

## Details: Limits that follow from the process

`max_connections` is at most half of the limit of file descriptors, and one for each 32 KiB of heap. `max_requests_in_flight` is at most one for each 8 KiB of heap, and
`client_buffer_bytes` an eighth of the heap.
