/** The write-ahead log, from which deltas are also served. Start at {@link tideline.log.Log}. */
package tideline.log;
