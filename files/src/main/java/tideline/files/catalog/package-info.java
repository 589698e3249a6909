/** Which files this replica holds, and the room that they take. */
package tideline.files.catalog;
