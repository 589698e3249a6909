# N864. The losing reset of a counter is shown without its increments

Status: open

Found by: a model tester, on df9984c0.

## How it showed

A counter was 100. While they were apart, a train set it to 50 and took 4, and the depot set it to 70. Readers saw 66, with the conflict 50. Somebody who chose the train's value got 50, where the train had shown 46. This is the rest of P12 in [the pages' faults](../faults-of-the-pages.md).

## Cause

A read adds the increments that no reset has cancelled to the winning value only.

## Mend

None has been tried. Adding them to every conflicting number would change what exports and digests show, which must stay equal across releases. A read could give the sum beside each conflict. `ClashingResetsTest` is expected to fail.
