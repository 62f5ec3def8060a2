# Routine failures at scale, with the fixes of 0.5.0

## Questions

[The runs of 0.4.0](thousand-nodes.md) had 10 to 40 times the allowed refusals, no backup between the heals, and tokens of 465 B.

1. On one machine of 32 cores that runs nothing else, do 96 nodes have no violation, no avoidable refusal, and a backup between the heals?
2. One machine cannot hold 1,008 nodes. Do they have at most 20 avoidable refusals, convergence in 30 s, a backup between the heals, and tokens of at most 256 B at p99?
3. The run of question 1 saturated its machine. Which refusals remain on 96 nodes with a machine of eight cores for each site?
