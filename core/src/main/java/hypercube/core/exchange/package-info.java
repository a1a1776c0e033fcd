/** What the executors that hold a layout need to work together: messages between them, and threads within each. */
package hypercube.core.exchange;
