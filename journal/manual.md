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

## The second rewrite, for release 0.5.0

Seven features and many fixes later, `docs/` had grown back to 42,300 words and the changelog to 7,200, again by a sentence for each fix. The same method brought them to about 34,000 and 2,200, as `wc -w` counts. Most came from the protocol (5,550 to 2,450), the formats (3,040 to 1,500) and the limits (2,990 to 2,100). The architecture page grew, by a walk through the code and a fuller glossary.

A script put every paragraph, row and item that was changed or dropped into its page's long form, so no fact was lost, at the price of some repetition there. [The index](README.md#the-manuals-long-forms) lists those pages.

Reading the pages against the code found four stale statements. The known issues gave 198 MB for a limit that was 153 MB. The limits page called a sort by descending id slow after it had been made fast. The API page linked to a known issue that no longer existed. The formats page had two rows twice, with different texts, because git merged it by union.

The runbook shrank least. Numbering a procedure makes it longer, and a newcomer lacked steps there, such as where to copy a revocation list, and how to rehearse without systemd.

A model that had not seen the project then started from the README. It founded a TLS fleet, replaced a depot, and traced a write through the code, and nothing stopped it. Most of its eleven findings were gaps around the rehearsal and "Replacing a depot", which are now filled. The worst was that the rehearsal served straight from the authority's folder, so a revocation spread even if the reader skipped the step that copies it.
Two findings about output are still open. A depot's status once said for a moment that a train lacked its own write, and the demo prints the verdict `unknown`, which reads like a fault.
