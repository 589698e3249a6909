/** Files, whose bytes are stored and sent apart from the log. Start at {@link tideline.files.FileService}. */
package tideline.files;
