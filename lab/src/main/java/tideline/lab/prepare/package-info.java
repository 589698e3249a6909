/** Writes replicas' folders directly from a made-up history, so that hours of writes take minutes. */
package tideline.lab.prepare;
