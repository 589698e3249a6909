/** Virtual time, and the threads of a process as events upon it. */
package tideline.simulator.time;
