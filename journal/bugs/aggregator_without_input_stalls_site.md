# A node that received nothing took over its site's frontier and stopped it for 3 s

- **Found by:** the simulator (seeds 56169506 and 57044664 at c407f588).
- **How it showed:** One node lost its inbound links. An acknowledged write was hidden for over 3 s at another node of its site.
- **Cause:** The node heard no view, became the aggregator, and the site followed it because it was first in the order. An isolated
  aggregator resigned at once only if its site had reported and then fallen silent. This one had never had a report, and waited 1.5 s more.
- **Fix:** The silence of a connected site counts from the takeover.
- **Cost:** None known.
- **Test:** `AggregatorTest.replacesSuccessorThatReceivesNothingWithinTheTransitionTime`.
