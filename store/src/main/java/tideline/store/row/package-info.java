/** Sorted rows on the heap. A row is a record's key followed by a string of its entries. */
package tideline.store.row;
