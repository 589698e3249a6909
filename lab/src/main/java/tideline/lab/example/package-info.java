/** A short program that uses the Java client across a tunnel. */
package tideline.lab.example;
