# Turning the docs into a manual

**The problem.** A trial as a new user stopped after two minutes. The README had 3,175 words, of which 2,014 were known issues, and no application code. `docs/` had 46,700 words. Pages had grown by a sentence for each fixed bug, and were then shortened by dropping nouns, so that many sentences made sense only to a reader who knew the bug.

**The choice** was what to do with thresholds and rare cases that are still true.

| option | why it lost or won |
|---|---|
| Keep them all, in fewer words. | That is how the pages became unreadable. |
| Delete them. | Some are recorded nowhere else but the code. |
| Move each into the journal page of its decision. | Those pages describe the code as it then was, so later facts would make them contradict themselves. |
| Keep the long form of each page, dated. | Chosen. The manual keeps what a user meets and the reason for each mechanism, and links to the long form. The cost is that the long forms will age. |

The long forms are those of [limits](limits-at-0.3.0.md), [long gaps](long-gaps-at-0.3.0.md), [a depot's link](depot-link-at-0.3.0.md), [reclaiming](reclaiming-at-0.3.0.md), [neighbours](neighbours-at-0.3.0.md), [the fleet view](fleet-view-at-0.3.0.md), [indexes](indexes-at-0.3.0.md) and [the promises' tests](promises-at-0.3.0.md).
[Runs of whole fleets](fleet-runs.md) and [YCSB](ycsb.md) moved here unchanged.

The pages that describe custody followed once it was built. Their long forms are those of [the architecture](architecture-in-detail.md), [the runbook](runbook-in-detail.md), [the protocol](protocol-in-detail.md), [the formats](formats-in-detail.md) and [security](security-in-detail.md).

**Known issues** were grouped by effect, so one bug appeared up to three times, and a reader could not tell whether any applied to them. They are now grouped by cause, which is what an operator knows, and each begins with its effect.

**The promises** keep their words, with two exceptions. "As a compacted transfer is too" became a sentence that says what one is. "Or before a peer takes its word" became "and before a peer relies on it".

**The README's example** is run from the page by `client-js/test/readme.test.ts`, with only its address and a token changed. [The comparison](comparison.md) has its sources.

**Authorship.** `CONTRIBUTING.md` said that the audit was "written by people". Every author, tester, reviewer and engineer in this journal is a language model, and "by hand" means without a script.
