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
The count of cookies is not bounded: each parallel write adds one until the next request.
