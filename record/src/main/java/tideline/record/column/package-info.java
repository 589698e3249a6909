/** Compresses one column of numbers or text. It knows nothing of writes, and serves both blocks and pages. */
package tideline.record.column;
