/** The merge rules for just a few of a record's fields, which is what an index keeps, and all that the copy of a fork needs. */
package tideline.record.projection;
