/** The merge rules for just a few of a record's fields, which is what an index keeps. */
package tideline.record.subset;
