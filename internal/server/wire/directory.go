package wire

// ReadDirectoryCommand returns a linearizable read of the directory.
func ReadDirectoryCommand() *Command {
	return &Command{Kind: &Command_ReadDirectory{ReadDirectory: &ReadDirectory{}}}
}
