/** The commands that call a running replica. */
package tideline.cli.data;
