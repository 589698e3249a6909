/** Trains with no log or store that speak the real protocol, for when one machine cannot hold enough real ones. */
package tideline.lab.bench.stub;
