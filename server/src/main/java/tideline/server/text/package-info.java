/** Names, sizes and durations as people write them. */
package tideline.server.text;
