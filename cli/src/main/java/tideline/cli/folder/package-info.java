/** The commands that work on a stopped replica's folder. */
package tideline.cli.folder;
