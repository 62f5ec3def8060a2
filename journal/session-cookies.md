# Tokens in cookies

## Problem

The manual kept the token in one cookie. Request A reads, request B writes twice, and A's `Set-Cookie` arrives last. The next request
missed B's last write in 40 of 40 trials. A browser cannot merge two values of a cookie.

## Options

| option | result |
| --- | --- |
| set the cookie only if the token has changed | Not built. A read of a new version changes the token too, and two writers still race |
| a fixed number of slots, chosen at random | Not built. It bounds the header, but two parallel responses collide once in n |
| tokens in a store on the server | Not built. That store would need the guarantee that it is meant to provide |
| a random name for each response | Correct, but 100 parallel image requests would leave 100 cookies, above the usual header limit of 8 KiB |
| **a hash of the token as the name** | Chosen. 100 parallel reads of absent keys, over 0.5 s, left one cookie and sent no header |

A response expires only cookies whose past it has merged into the one that it sets, so the union in the browser never shrinks, in any order of arrival.
It sets that cookie again even if the request brought it: during a key rotation, two responses can merge the same two cookies into different ones of them, and would otherwise expire both.

## Size

One `MSET` of 50 keys gave a token of 858 characters. Ten such parallel responses exceed a header limit of 8 KiB, and the web server then refuses the request that would merge them.
A browser ignores a cookie above 4,096 bytes, but obeys the expiry of the old ones in the same response.

| option | result |
| --- | --- |
| a short lifetime for large cookies | Not built. It ends the refusals by dropping writes from the session, silently |
| a name for each second, whose token covers all writes until its end | Not built. It bounds the count, but every request after a write would wait for the frontier, and fail in an outage |
| each process merges the tokens that it has issued for the same cookies | Not built. It bounds nothing across processes, and cannot tell new browsers apart |
| **wait until the token has at most 10 dots; above 4,096 bytes, answer 503** | Chosen. Only a request with many fresh dependencies waits, for the frontier's lag |

Node.js fixes a response's headers synchronously. The first version of its middleware queued `write` and `end` during the compaction, and an application then [saw a response that had not ended](bugs/deferred_end_crashes_node_server.md). Now each command waits before it settles.

The count of cookies is still not bounded. A response cannot know of its parallel ones, and a browser keeps the value that arrives last under a name. Two responses whose tokens do not cover each other therefore
need two names. With a bounded set of names, some token must cover writes that its request never saw, which is the second option.
