/** Finding references to files in the store and in the log. */
package tideline.files.search;
