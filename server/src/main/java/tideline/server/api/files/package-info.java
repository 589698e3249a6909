/** The calls that upload and read files. */
package tideline.server.api.files;
