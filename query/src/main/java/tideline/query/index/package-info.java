/**
 * Secondary indexes. An index keeps the merge state of just its own fields, and is handed the rows that the store applies
 * or stages, so it keeps pace with a catch-up without reading a record. It is derived data: whatever goes wrong, it is
 * built again from the store. {@link tideline.query.index.SecondaryIndex} is the place to start.
 */
package tideline.query.index;
