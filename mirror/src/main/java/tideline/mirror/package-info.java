/** Keeps tables in PostgreSQL equal to some ranges of a fleet's records. It is an ordinary client of the sync call. */
package tideline.mirror;
