/** The commands that exercise a fleet of real processes, and do not serve in one. */
package tideline.lab;
