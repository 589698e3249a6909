/** The block: some thousands of writes stored column by column, the same on disk and on the wire. */
package tideline.record.block;
