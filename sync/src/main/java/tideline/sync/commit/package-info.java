/** The way into the log and the store, for clients' writes and peers' alike, and the record of which are safe. */
package tideline.sync.commit;
