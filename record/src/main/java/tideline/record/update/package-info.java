/**
 * Counters and sets. Their changes are stored as ordinary values under {@linkplain tideline.record.update.PartName reserved
 * names}, so they need no merge rule or codec of their own, and are added up only when a record is read. Each such value
 * says where a count stands and not how it moved, so a copy of it under another clock changes nothing.
 */
package tideline.record.update;
