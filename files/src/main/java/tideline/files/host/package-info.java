/** What the parts of this module are handed. */
package tideline.files.host;
