/** A small fleet to watch: trains go through tunnels, return and converge. */
package tideline.lab.demo;
