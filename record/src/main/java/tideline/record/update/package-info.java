/**
 * Counters and sets. They add no merge rule: a change is an ordinary value under a reserved name, called a {@linkplain
 * tideline.record.update.PartName part}, and a read adds a field's parts up. No part counts twice for being there twice, so
 * snapshots and copies of writes need not know of them. See journal/counters-and-sets.md.
 */
package tideline.record.update;
