/** Arranges trains that stand together in a tree, so that only one of them streams with a depot. */
package tideline.sync.neighbour;
