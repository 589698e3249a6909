# Faults of the two web pages

A model tester met these in Chromium on df9984c0. The tests are `crew-mishaps.test.ts` for the crews' application, and `RecordsPageIT` for the status page.

## A second tap lands on what the first has drawn (P1, P11)

A double tap on "Stop trains" settled the conflict, and its second tap hit "Fixed" in the row that had just appeared. On the status page, a double click settled the next record too.

| option | verdict |
|---|---|
| Ignore every button for half a second after it is drawn | Rejected. Each live update draws them all again, so a busy line would lose taps. |
| The browser's own count of clicks | Rejected. We could not check that every tablet's browser counts taps. |
| Ignore a tap within 500 ms and 30 pixels of the last, unless its button has the same label | Chosen. Two quick taps on "+" still count 2. On the status page every choice has one label, so there the second is always ignored. |

The tests give both taps their timestamps, and wait between them until the new button is there. So they do not depend on the machine's speed.

## The crews' application

| id | what went wrong | mend |
|---|---|---|
| P2 | The form closed once the defect was stored, and a reload or a full tablet then lost its photo in silence. | The form stays until both are stored. A batch cannot hold a file, so a crash can still come between them. The defect therefore says `photographed`, and every crew sees that its photo is missing. We did not store the photo first, because a dangerous defect must be sent even without one. |
| P3 | A second tab went on writing as a user who had signed out. | Every tab reloads when the stored session changes. |
| P4 | After a change of token, the only way in erased the unsent work. | The form asks for the old token. Erasing is a separate button, and names the count, which is kept outside the encrypted copy. |
| P5 | History showed an edit from out of range as the later decision. | Its times are labelled as those of arrival. |
| P6 | The outbox was empty after a move to another line, because looking up a title threw. | It names the other line. |
| P7 | Signing out gave no warning. | It warns, and the next user is told whose changes wait. |
| P8 | Two verdicts of "Fixed" conflicted, since each kept its own severity. | They count as one. |
| P9 | A job that was deleted and rated at once was "Untitled". | It says what happened. |

## The status page

| id | what went wrong | mend |
|---|---|---|
| P12 | `settle` had the flaw of N906. | It compares values as well as tags. **Still open,** as [N864](bugs/N864-losing-reset-is-shown-without-increments.md): a counter that two replicas set while apart shows the increments only in the winning value, so choosing the other drops them. The replica does not say more. |
| P13 | A part was shown as the whole. | Each list names the ranges in `Tideline-Scope`. |
| P14 | The sign-in form came back each second, because the status got 403. | Only a refused write asks for another token. |
| P15, P18 | An empty list of conflicts, or a 503, stayed for ever. | It is asked for again, after ten times as long as the search took, since one may read every record. A list with rows is never redrawn by itself. P18 has no test of its own. |
| P16 | `km DESC` and `-km` were taken for names of fields. | Both sort downwards. |
| P17 | The next page used a selector that had been edited meanwhile. | A search keeps what it began with. |
| P19 | A former token's records stayed on the screen. | The page reloads. |

The status page's smaller faults are open: a long scope pushes the fleet's columns out of view, a hung replica stays "Current" for 16 s, and beside a dead depot trains that lack nothing are called behind.

## Seen once

The test of a photo that does not fit once waited in vain for the picture after its second save, at a load of about 150. It did not do so again in 188 runs, so we do not know whether the save or the display failed. We first made it wait for the history instead, and a second judge put the picture back. The page kept one failed read of a photo until the link changed, and now tries again at each redraw. A failed test prints its page.
