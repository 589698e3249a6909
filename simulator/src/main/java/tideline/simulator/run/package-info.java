/** Random runs, in which a seed chooses the fleet, its load and its faults. */
package tideline.simulator.run;
