/** The merge rules for just a few of a record's fields, which is what an index keeps, and all that a dispute needs. */
package tideline.record.projection;
