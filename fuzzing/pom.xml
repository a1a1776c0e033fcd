<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hypercube</groupId>
    <artifactId>hypercube</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hypercube-fuzzing</artifactId>
  <description>Coverage-guided fuzzing, for the other modules' tests.</description>

  <dependencies>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <version>0.30.0</version>
    </dependency>
  </dependencies>
</project>
