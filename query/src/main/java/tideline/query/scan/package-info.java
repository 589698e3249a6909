/** Reads a long stretch of records on several cores. */
package tideline.query.scan;
