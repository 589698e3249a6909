# The fixes since 0.5.0

Model testers found 97 bugs in df9984c0, which are N901 to N997. Each has [a file](bugs/README.md). This page says what was checked afterwards, and what we learnt.

## What the fixes broke

New model testers read each group of fixes, and tried to break it on real processes. They found 17 faults, of which 15 are mended. Every fix had passed its own test and its first script.

| fix | what it broke or missed |
|---|---|
| N901 | A roll call waited for a parcel that had just come. |
| N905 | A put over a conflicting counter escaped its schema (N1041). |
| N907 | It missed every train that was older than its log (N865). |
| N922 | The feed of a widening train stayed narrow. |
| N940 | A browser's upload failed on a disk that was younger than the upload. |
| N945 | It misses a store that has yet to flush (N866, **open**). |
| N949 | Half a surrogate pair in a nested key gave a user 500. |
| N954, N962 | A tablet's delete still misses after `accept-loss --without` (N1061, **open**). |
| N955 | A copy that 0.5.0 had stored still cancelled unseen increments. |
| N976 | Every read of a tablet waited for the page's token function. |
| N978 | Undoing a delete dropped its photo in silence. |
| N981 | A prefix's last space was dropped (N863). |
| N985 | Every slow statement was aborted under `SET ROLE` (N861). |
| N990 | An import copied a file over a later line. |
| N999 | A variable weakened the TLS of the mirror's URL (N862). |
| N1001 | A stranded train was not told so while the depots' link was busy. |
| the tablet's new lines | Valid edits were refused when a tablet moved to a replica of 0.5.0. |

The last of those mends have had no tester of their own.
