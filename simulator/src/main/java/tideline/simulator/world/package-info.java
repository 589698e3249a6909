/** The simulated fleet: machines, the processes that live and die on them, their network and their clients. */
package tideline.simulator.world;
