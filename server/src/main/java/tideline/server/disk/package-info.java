/** What the process keeps on its disk beside the log and the store. */
package tideline.server.disk;
