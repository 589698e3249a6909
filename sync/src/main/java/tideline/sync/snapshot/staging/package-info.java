/**
 * Keeps a snapshot that has partly arrived, across cuts, restarts and changes of source.
 *
 * <p>A snapshot is sent in order of key. When it is interrupted, any peer can send another that starts at the key
 * reached, as of that peer's own, later map. Snapshots that together cover every key make a <em>pass</em>. After a pass,
 * every key has all the writes that those maps share (the <em>floor</em>), and some keys have more, up to the maps'
 * union (the <em>ceiling</em>). That is no state that a reader may see, so the <em>tail</em> is fetched too: the writes
 * from the floor on, from a log, until they cover the ceiling. If no log reaches back to the floor, a second and
 * smaller pass raises it. Then everything is installed at one instant.
 */
package tideline.sync.snapshot.staging;
