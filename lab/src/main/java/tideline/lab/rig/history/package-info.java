/** The record of a run: what each client sent and got back, and what was done to the fleet. */
package tideline.lab.rig.history;
