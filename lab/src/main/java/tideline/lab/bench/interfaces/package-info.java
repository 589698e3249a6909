/** Times everyday calls on Tideline and on other databases, one after another, with the same data. */
package tideline.lab.bench.interfaces;
