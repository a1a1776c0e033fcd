# Questions about the graph
