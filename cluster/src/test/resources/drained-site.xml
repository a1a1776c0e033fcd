<configuration>
  <property>
    <name>dfs.hosts.exclude</name>
    <value>${hypercube.test.drained}</value>
  </property>
</configuration>
