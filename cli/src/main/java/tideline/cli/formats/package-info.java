/** Reads other programs' files as records, for {@code tideline import}: CSV, JSON, GeoJSON and MongoDB's dumps. */
package tideline.cli.formats;
