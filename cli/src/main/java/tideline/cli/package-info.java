/** The {@code tideline} command. */
package tideline.cli;
