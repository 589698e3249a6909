/** Multiplies every input of the API by size, count and clients. {@link tideline.lab.flood.FloodCommand} runs it. */
package tideline.lab.flood;
