/** The format of a backup. */
package tideline.server.backup;
