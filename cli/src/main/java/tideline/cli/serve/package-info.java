/** The commands that start a replica, and that make its certificates. */
package tideline.cli.serve;
