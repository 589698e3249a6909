/** Finding a file's holder, and fetching its chunks. */
package tideline.files.fetch;
