/** Measures what the protocol costs a whole fleet's loops. Nothing is audited here, so that 2,400 writers fit on one machine. */
package tideline.simulator.load;
