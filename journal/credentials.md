# Checking passwords

## Problem

After an outage thousands of clients connect to the surviving nodes at once, and the event loop that would check their
passwords also runs replication.

## Options

Neither was benchmarked; the choice follows from their structure.

| option | consequence |
| --- | --- |
| Chosen passwords, PBKDF2 on a worker pool, and a cache of verified ones | A slow hash takes a large fraction of a second by design. Wrong passwords are never cached, so anyone who reaches the port can fill the pool and lock out real clients. Every port needs an asynchronous login state |
| **Generated passwords of over 200 random bits, and SHA-256** | One hash and one map lookup, on the loop. Guessing is infeasible with any hash |

The price is that an operator cannot choose a password. The users of a database are applications, which read it from a
file.

## Node identity

All nodes share one certificate, and any certificate from the cluster's authority is a node. Certificates per node id
would not limit what a compromised node can do, since the protocol trusts what any replica relays, and they would tie
adding a node to the authority's key.

## Token keys

The key file always holds the next key as well as the current one. A rotation only promotes a key that every node
already accepts, so the file can reach the nodes in any order.

## Details: Ports

| port | transport | who gets in |
| --- | --- | --- |
| native, clients | TLS | a user and password in the first frame |
| native, peers | mutual TLS | a certificate from the authority |
| Redis | TLS | `AUTH` or `HELLO ... AUTH` |
| HTTP | TLS | basic authentication, except for `/health`, `/ready` and `/ready/redis` |
| control | mutual TLS | a certificate from the authority |

While a node opens its storage, its native port sends each connection a fixed `RECOVERING` reply without TLS, and reads nothing.

TLS is version 1.3 or 1.2, from BoringSSL on the native port and from the JDK on the others. Version 1.2 has no half-close, so a Redis client that
uses it must read its replies before it sends `close_notify`. **Whoever holds a certificate from `ca.pem` is a node, with all rights.** To
use your own authority, dedicate one to the cluster and give the certificate both server and client usage. Its key can be RSA, P-256, P-384, P-521 or Ed25519, as unencrypted PKCS #8, PKCS #1 or SEC 1.
The last two algorithms use the JDK's TLS on every port, which the others cannot verify: to change to them, restart all nodes together. A host name in a certificate cannot have an underscore.

## Details: Invalid files

A node refuses a key that does not match its certificate, a certificate that has expired or is not valid yet or cannot complete a trial handshake for the node's host, and a
`ca.pem` that lacks the authority of its own certificate. It does not start with such files. A running node keeps the
previous ones, logs `event=reload_failed` with the cause, and raises `CausalKvSecurityReloadFailed`.

`CausalKvCertificateExpiring` fires 30 days before the certificate in use expires. After the expiry, open connections
continue and new ones fail. A failed handshake is logged as `event=tls_failed`, at most once a second.
