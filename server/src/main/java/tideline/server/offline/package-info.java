/** Verifying, restoring and salvaging a stopped replica's folder. */
package tideline.server.offline;
