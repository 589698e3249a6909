/** Streams of writes from the log. Catching up and staying current are the same stream. */
package tideline.sync.delta;
